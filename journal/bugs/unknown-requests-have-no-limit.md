# Unknown requests were outside a connection's limits

**Fixed** before its release. A gateway handed back every unknown request of 32 bytes or more, whatever `device_requests_per_s` and `device_bytes_per_s` said. So one admitted device could fill a node's outgoing line. A model tester found it.

They now count like other requests. One beyond the rates is only skipped: a refusal would have to name its topic, and ending the connection would punish a newer device for an upload that uses its whole rate.

Test: `no_more_is_handed_back_than_a_device_may_send`.
