//! Offers a node OTLP at a fixed rate, whatever it answers: `flood URL PID RECORDS_PER_SECOND SECONDS [gzip] [repeat=N]`.
//! With `repeat=N`, every Nth request has the key that it had in the last run, and so is a retry.
use std::{
    collections::BTreeMap,
    io::Read,
    time::{Duration, Instant},
};
use stratum_lab::kestrel::{self, Signal, Stream};

fn usage(pid: &str) -> (f64, u64) {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let ticks: f64 = stat.split(' ').skip(13).take(2).map(|n| n.parse::<f64>().unwrap()).sum();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|l| l.strip_prefix("VmHWM:")).unwrap().trim().trim_end_matches(" kB");
    (ticks / 100.0, peak.parse::<u64>().unwrap() >> 10)
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (rate, seconds): (f64, f64) = (args[3].parse().unwrap(), args[4].parse().unwrap());
    let gzip = args.iter().any(|arg| arg == "gzip");
    let repeat: Option<usize> = args.iter().find_map(|arg| arg.strip_prefix("repeat=")?.parse().ok());
    let hour = 3_600_000_000_000;
    let stream = Stream::history(1, 600_000, Duration::from_secs(2), kestrel::now() / hour * hour);
    let batches: Vec<_> = (0..stream.slices())
        .flat_map(|slice| kestrel::batches(&stream.slice(slice)))
        .map(|batch| {
            let mut body = batch.protobuf.to_vec();
            if gzip {
                body.clear();
                flate2::read::GzEncoder::new(&batch.protobuf[..], Default::default()).read_to_end(&mut body).unwrap();
            }
            (if batch.signal == Signal::Logs { "logs" } else { "traces" }, batch.records, bytes::Bytes::from(body))
        })
        .collect();
    let client = reqwest::Client::builder().timeout(Duration::from_secs(30)).build().unwrap();
    let (started, cpu, mut offered, mut tasks) = (Instant::now(), usage(&args[2]).0, 0.0, Vec::new());
    for (n, (path, records, body)) in batches.iter().cloned().cycle().enumerate() {
        if offered / rate > seconds {
            break;
        }
        tokio::time::sleep_until((started + Duration::from_secs_f64(offered / rate)).into()).await;
        offered += records as f64;
        let key = if repeat.is_some_and(|every| n % every == 0) { n as u64 } else { rand::random() };
        let request = client
            .post(format!("{}/v1/{path}", args[1]))
            .header("content-type", "application/x-protobuf")
            .header("content-encoding", if gzip { "gzip" } else { "identity" })
            .header("idempotency-key", key)
            .body(body);
        tasks.push(tokio::spawn(async move {
            let sent = Instant::now();
            let answer = match request.send().await {
                Ok(r) => format!(
                    "{} {:.50}",
                    r.status().as_u16(),
                    String::from_utf8_lossy(&r.bytes().await.unwrap()).replace(char::is_control, "")
                ),
                Err(error) => format!("{:.60}", format!("{error}")),
            };
            (answer, records, sent.elapsed().as_secs_f64(), started.elapsed().as_secs_f64())
        }));
    }
    let (mut answers, mut waits, mut acked, mut steady) = (BTreeMap::new(), Vec::new(), 0, 0);
    for task in tasks {
        let (answer, records, wait, at) = task.await.unwrap();
        if answer.starts_with("200") {
            waits.push(wait);
            acked += records;
            steady += if (4.0..seconds).contains(&at) { records } else { 0 };
        }
        *answers.entry(answer).or_insert(0) += 1;
    }
    waits.sort_by(f64::total_cmp);
    let (spent, peak) = usage(&args[2]);
    println!(
        "offered {rate}/s, acked {:.0}/s, {:.0}/cpu-s, ack p50 {:.2} p99 {:.2}, peak RSS {peak} MiB, {} records a request, {answers:?}",
        steady as f64 / (seconds - 4.0),
        acked as f64 / (spent - cpu),
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
        acked / waits.len() as u64
    );
}
