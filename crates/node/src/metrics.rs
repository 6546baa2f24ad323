//! A [`Report`] in Prometheus's text format. Names that end in `_total` are counters.

use std::fmt::Write;

use tessellate_relay::{BucketStatus, Flow, Histogram};

use crate::Report;

pub fn render(report: &Report) -> String {
    let mut page = Page::default();
    describe_node(&mut page, report);
    describe_traffic(&mut page, report);
    describe_peers(&mut page, report);
    report.core.bucket.iter().for_each(|bucket| describe_bucket(&mut page, bucket));
    page.0
}

fn describe_node(page: &mut Page, report: &Report) {
    let core = &report.core;
    let has_met_one = core.peers.is_empty() || core.peers.iter().any(|peer| peer.lag.is_some());
    let is_repaired =
        core.is_repaired && has_met_one && core.peers.iter().all(|peer| !peer.is_up || peer.lag.is_some());
    let states = [
        ("alive", "The node takes devices, as it does until it drains.", report.is_alive()),
        ("can_vote", "The node can vote and is not draining.", report.is_voting()),
        ("ready", "The node can vote and store, and is in touch with a majority.", report.is_ready()),
        ("repaired", "The node has all that its peers in reach held when it started.", is_repaired),
        (
            "safe_to_restart",
            "The other owners of its shards are all healthy.",
            report.unready_peers.is_empty(),
        ),
        ("slow", "The node is slow beside its peers, and sends devices to them.", core.is_slow),
        ("disk_nearly_full", "The node is refusing records.", report.is_disk_nearly_full),
    ];
    let counts = [
        ("federation_generation", "Key changes so far.", report.edition.generation.into()),
        ("sessions", "Connected devices.", core.sessions as u64),
        ("cached_topics", "Topics held in memory.", core.cached_topics as u64),
        ("topics_to_repair", "Topics known to be behind a peer.", core.topics_to_repair as u64),
        (
            "snapshots_overdue",
            "Boards whose writers have been asked for a snapshot in vain.",
            core.snapshots_overdue as u64,
        ),
        ("retained_bytes", "What trims have dropped and is still kept, outside quotas.", core.retained_bytes),
        ("stored_bytes", "Size of the store's table.", report.stored_bytes),
        ("index_runs", "Sorted runs that a read of the store may look into.", report.index_runs),
        ("disk_free_bytes", "Free space on the data disk.", report.disk_free_bytes),
        ("disk_headroom_bytes", "Space left before the node refuses records.", report.disk_headroom_bytes),
        ("disk_size_bytes", "Size of the data disk.", report.disk_total_bytes),
        ("records_taken_total", "Records taken from devices.", core.records_taken),
        (
            "records_repeated_total",
            "Records that devices recalled or sent again, and were not stored again.",
            core.records_repeated,
        ),
        ("records_copied_total", "Records copied live from other relays.", core.records_copied),
        ("records_repaired_total", "Records fetched by repair.", core.records_repaired),
        ("records_trimmed_total", "Records dropped under a confirmed snapshot.", core.records_trimmed),
        ("epochs_dropped_total", "Epochs dropped under a checkpoint.", core.epochs_dropped),
        ("deliveries_total", "Live records handed to devices.", core.deliveries),
        ("backfill_bytes_total", "Bytes of history served to devices.", core.backfill_bytes),
        ("refusals_total", "Requests refused.", core.refusals),
        ("turned_away_total", "Connections refused before their handshakes.", report.turned_away),
        ("blocked_users", "Users that the operator has shut out.", core.blocked_users as u64),
        (
            "unknown_messages_total",
            "Messages of a later release, skipped or handed back.",
            core.unknown_messages,
        ),
        ("late_frames_total", "Peers' frames left to repair, for lack of processor time.", core.late_frames),
        ("socket_writes_total", "Writes to devices' sockets.", report.effort.sockets.writes),
        ("device_sent_bytes_total", "Bytes written to devices.", report.effort.sockets.written_bytes),
        ("device_received_bytes_total", "Bytes read from devices.", report.effort.sockets.read_bytes),
        ("syncs_total", "Syncs of the write-ahead log.", report.effort.syncs),
        ("blocked_reads_total", "Reads of the store for which the main thread waited.", report.reads.blocked),
        ("fetches_total", "Times that work waited while other threads read for it.", report.reads.fetches),
        (
            "fetched_reads_total",
            "Those threads' reads that waited for the disk.",
            report.reads.fetched_from_disk,
        ),
        ("turns_total", "Turns of the main thread.", report.turns),
    ];
    let times = [
        ("uptime_seconds", "Time since the node started.", report.uptime),
        ("wait_seconds", "How long live work has lately waited, from its arrival to its answer.", core.wait),
        ("sync_wait_seconds", "How long a write has now been waiting for the disk.", core.sync_wait),
        ("flush_wait_seconds", "How long the store has now been flushing its tail.", report.flush_wait),
        ("blocked_seconds_total", "Time that the main thread waited for reads.", report.reads.blocked_for),
        ("busy_seconds_total", "Time that the main thread spent working.", report.busy),
    ];
    states.into_iter().for_each(|(name, help, value)| page.single(name, help, value.into()));
    counts.into_iter().for_each(|(name, help, value)| page.single(name, help, value as f64));
    times.into_iter().for_each(|(name, help, value)| page.single(name, help, value.as_secs_f64()));
    page.family(
        "refusals_by_reason_total",
        "Requests and connections refused. A reason appears with its first refusal.",
        core.refusals_by_reason
            .iter()
            .map(|(reason, count)| (format!("{{reason=\"{reason}\"}}"), *count as f64)),
    );
    page.family(
        "certificate_expiry_timestamp_seconds",
        "When the certificate expires that browsers are served.",
        report.certificate_expires_unix_s.map(|expiry| (String::new(), expiry as f64)),
    );
    page.histogram("fsync_seconds", "Time from a write until the disk had synced it.", &core.time_to_sync);
    page.histogram(
        "save_seconds",
        "Time until two relays had signed for a device's records.",
        &core.time_to_save,
    );
    page.histogram(
        "commit_seconds",
        "Time until an epoch decided a membership change.",
        &core.time_to_commit,
    );
}

fn describe_bucket(page: &mut Page, bucket: &BucketStatus) {
    let counts = [
        ("bucket_failing", "The last call of some kind has failed.", bucket.is_failing.into()),
        ("bucket_keeps_versions", "What is erased stays in it.", bucket.keeps_versions.into()),
        ("bucket_missing_objects", "Objects that it lacks or cannot read.", bucket.missing_objects as u64),
        ("bucket_failures_total", "Calls that have failed.", bucket.failures),
        ("bucket_waiting_blobs", "Blobs to be uploaded, repaired or deleted.", bucket.waiting_blobs as u64),
        (
            "bucket_uploaded_bytes_total",
            "Bytes that have left the disk for the bucket.",
            bucket.uploaded_bytes,
        ),
        (
            "bucket_downloaded_bytes_total",
            "Bytes read from it, or from peers in its place.",
            bucket.downloaded_bytes,
        ),
        ("bucket_lost_objects_total", "Reads that found an object absent or damaged.", bucket.lost_objects),
        ("bucket_repaired_objects_total", "Objects written again.", bucket.repaired_objects),
        ("bucket_inventories_total", "Comparisons of the whole bucket with the disk.", bucket.inventories),
    ];
    counts.into_iter().for_each(|(name, help, value)| page.single(name, help, value as f64));
}

fn describe_traffic(page: &mut Page, report: &Report) {
    let sent = [("devices", &report.core.to_devices), ("nodes", &report.core.to_nodes)];
    let samples = |value: fn(&Flow) -> u64| {
        sent.iter().flat_map(move |(to, flows)| {
            flows
                .0
                .iter()
                .map(move |(kind, flow)| (format!("{{to=\"{to}\",kind=\"{kind}\"}}"), value(flow) as f64))
        })
    };
    page.family("messages_total", "Messages sent, by kind.", samples(|flow| flow.messages));
    page.family("message_bytes_total", "Their bytes, without what carries them.", samples(|flow| flow.bytes));
}

fn describe_peers(page: &mut Page, report: &Report) {
    let peers: Vec<_> = report.peer_names.iter().zip(&report.core.peers).collect();
    page.by_peer("peer_up", "The peer's heartbeats arrive.", &peers, |peer| Some(peer.is_up.into()));
    page.by_peer("peer_lag_seconds", "Time since this node had all that the peer held.", &peers, |peer| {
        peer.lag.or(peer.is_up.then_some(report.uptime)).map(|lag| lag.as_secs_f64())
    });
    let trunks: Vec<_> = report.trunks.iter().map(|trunk| (&trunk.name, trunk)).collect();
    page.by_peer("trunk_round_trip_seconds", "Smoothed round trip.", &trunks, |trunk| {
        Some(trunk.round_trip.as_secs_f64())
    });
    page.by_peer("trunk_window_bytes", "Congestion window.", &trunks, |t| Some(t.window_bytes as f64));
    page.by_peer("trunk_sent_bytes_total", "UDP payload sent.", &trunks, |t| Some(t.sent_bytes as f64));
    page.by_peer("trunk_sent_packets_total", "Packets sent.", &trunks, |t| Some(t.sent_packets as f64));
    page.by_peer("trunk_lost_packets_total", "Packets lost.", &trunks, |t| Some(t.lost_packets as f64));
    page.by_peer(
        "trunk_resent_total",
        "Live frames of a turn that parity could not mend.",
        &trunks,
        |trunk| Some(trunk.resent_parcels as f64),
    );
    page.by_peer("trunk_dropped_frames_total", "Frames that found their lane full.", &trunks, |trunk| {
        Some(trunk.dropped_frames as f64)
    });
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn single(&mut self, name: &str, help: &str, value: f64) {
        self.family(name, help, [(String::new(), value)]);
    }

    /// A node's name needs no escaping.
    fn by_peer<T>(
        &mut self,
        name: &str,
        help: &str,
        peers: &[(&String, T)],
        value: impl Fn(&T) -> Option<f64>,
    ) {
        let samples =
            peers.iter().filter_map(|(peer, row)| Some((format!("{{peer=\"{peer}\"}}"), value(row)?)));
        self.family(name, help, samples);
    }

    fn histogram(&mut self, name: &str, help: &str, waits: &Histogram) {
        let count = waits.count() as f64;
        let buckets = waits.buckets().map(|(bound, count)| (bound.as_secs_f64().to_string(), count as f64));
        let buckets = buckets
            .chain([("+Inf".into(), count)])
            .map(|(bound, count)| (format!("_bucket{{le=\"{bound}\"}}"), count));
        let totals = [("_sum".into(), waits.sum.as_secs_f64()), ("_count".into(), count)];
        self.write(name, help, "histogram", buckets.chain(totals));
    }

    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, f64)>) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        self.write(name, help, kind, samples);
    }

    /// Each sample has what follows the family's name, and a value.
    fn write(
        &mut self,
        name: &str,
        help: &str,
        kind: &str,
        samples: impl IntoIterator<Item = (String, f64)>,
    ) {
        let _ = writeln!(self.0, "# HELP tessellate_{name} {help}\n# TYPE tessellate_{name} {kind}");
        for (labels, value) in samples {
            let _ = writeln!(self.0, "tessellate_{name}{labels} {value}");
        }
    }
}
