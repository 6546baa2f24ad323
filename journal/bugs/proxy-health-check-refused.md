# A balancer's health check was refused

**Found by** a model tester.

**How it showed.** A PROXY header of version 2 with the command `LOCAL`, a family and no addresses ended the connection.

**Cause.** The specification has the receiver ignore the family then, and the library wants its addresses.

**Fix.** The family is cleared before such a header is parsed.

**Test.** `a_balancers_header_is_read_to_its_last_byte_and_no_further`.
