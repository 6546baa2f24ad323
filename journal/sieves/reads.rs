// Reads of a warm store with 100,000 groups in several runs, in the thread's own processor time.
use tessellate_storage::*; use tessellate_wire::{*,log::*};
fn cpu()->f64{let mut t=libc::timespec{tv_sec:0,tv_nsec:0};unsafe{libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID,&mut t)};t.tv_sec as f64*1e9+t.tv_nsec as f64}
fn id(n:u64)->[u8;32]{Hash::of_parts(&[&n.to_be_bytes()]).0}
fn key(t:u8,n:u64)->Vec<u8>{[&[t][..],&id(n)].concat()}
fn main(){
 let dir=std::env::args().nth(1).unwrap(); let log=LogId{relay:RelayId::ALL[0],run:1};
 let o=Opened::from(DiskStore::open(dir.as_ref(),Options{tail_age:Default::default(),scrub_bytes_per_s:1,..Options::default()},drop).unwrap()); let mut s=o.store;
 if o.condition==Condition::Fresh {for n in 0..105_000u64{ for t in b"AEMNCu01"{s.put(&key(*t,n),vec![1;60].into())}
   s.append(&Topic::Keys(UserId(id(n))),&Run{log,after:Head::START,records:Records::one(&[7;100])},Head{position:1,hash:Hash::ZERO});
   if n%7000==6999{while s.unflushed_bytes()>0{s.commit();std::thread::sleep(std::time::Duration::from_millis(5))}}}}
 std::thread::sleep(std::time::Duration::from_secs(4));
 let time=|name:&str,f:&dyn Fn(&[u8;32])|{let ids:Vec<_>=(0..20000u64).map(|n|id(n*7919%105000)).collect();let t=cpu();ids.iter().for_each(f);print!("{name} {:.0}  ",(cpu()-t)/20000.)};
 for _ in 0..2{
 time("absent",&|i|assert!(s.get(&[&b"F"[..],i].concat()).is_none()));
 time("present",&|i|assert!(s.get(&[&b"E"[..],i].concat()).is_some()));
 time("empty_scan",&|i|assert!(s.scan(&[&b"I"[..],i].concat()..&[&b"I"[..],i,&[255]].concat(),9).is_empty()));
 time("log",&|i|assert!(s.read(&Topic::Keys(UserId(*i)),log,0,4096).is_some()));
 println!("runs {}",s.index_runs());}
}
