//! `census INDEX`: what a stopped node's table holds, by kind of key.
use tessellate_wire::codec;
#[derive(serde::Deserialize)]
enum Value<'a> { Inline(#[serde(with = "serde_bytes")] &'a [u8]), Heap(u64, u64, u64, u32) }
fn main() {
    let dir = std::path::PathBuf::from(std::env::args().nth(1).unwrap());
    let database = fjall::Database::builder(&dir).worker_threads_unchecked(0).open().unwrap();
    let keyspace = database.keyspace("index", || unreachable!()).unwrap();
    let mut kinds = std::collections::BTreeMap::<String, [usize; 6]>::new();
    for entry in keyspace.iter() {
        let (key, stored) = entry.into_inner().unwrap();
        let kind = match key[0] { b'r' => format!("r {}", key[1] as char), b'c' => format!("c lane {}", key[33]), other => (other as char).to_string() };
        let sums = kinds.entry(kind).or_default();
        let value = match codec::decode(&stored).unwrap() {
            Value::Inline(value) => { sums[2] += value.len(); value.to_vec() }
            Value::Heap(file, offset, length, _) => {
                let mut value = vec![0; length as usize];
                std::os::unix::fs::FileExt::read_exact_at(&std::fs::File::open(dir.join(format!("../heap/{file}"))).unwrap(), &mut value, offset).unwrap();
                sums[3] += value.len();
                value
            }
        };
        (sums[0], sums[1]) = (sums[0] + 1, sums[1] + key.len());
        if key[0] == b'c' {
            let (_, records) = codec::decode_first::<tessellate_wire::log::Head>(&value).unwrap();
            for record in codec::messages::<&[u8]>(records).flatten() {
                sums[4] += 1;
                if let Ok(tessellate_wire::record::Record::Authored(authored)) = codec::decode(record) { sums[5] += authored.body.len() }
            }
        }
    }
    println!("index files {}; entries, key bytes, inline, heap, records, bodies", keyspace.disk_space());
    kinds.iter().for_each(|(kind, sums)| println!("{kind}: {sums:?}"));
}
