// Follows pointers through one line of each page, on small pages and on huge ones: cc -O2 misses.c && ./a.out
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <string.h>
double now(){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e9+t.tv_nsec;}
int main(){for(int n=1024;n<=131072;n*=n==1024?4:32)for(int h=0;h<2;h++){size_t L=(size_t)n*4096;char*m=mmap(0,L+(2<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);m=(char*)(((size_t)m+(2<<20)-1)&~((2ul<<20)-1));if(h)madvise(m,L,MADV_HUGEPAGE);memset(m,1,L);
void***p=malloc(n*8);for(int i=0;i<n;i++)p[i]=(void**)(m+(size_t)i*4096+(rand()%64)*64);for(int i=n-1;i;i--){int j=rand()%i;void**t=p[i];p[i]=p[j];p[j]=t;}
for(int i=0;i<n;i++)*p[i]=p[(i+1)%n];void**q=p[0];double a=now();for(int i=0;i<2000000;i++)q=*q;printf("pages %d huge %d: %.1f ns %d\n",n,h,(now()-a)/2e6,q==0);munmap(m,L);}}
