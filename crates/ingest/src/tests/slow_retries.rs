//! Retries whose stored rows take longer to look at than a request may wait.

use super::*;

/// 200 files that may each hold the request "0".
async fn crowded() -> (Cluster, Ingester, Vec<stratum_model::ObjectName>) {
    let cluster = Cluster::new().await;
    let ingester = cluster.ingester(Duration::ZERO);
    for number in 0..200 {
        let body = number.to_string();
        write(&ingester, &body, &[cluster.now]).await.unwrap();
    }
    let files = cluster.flusher().store.list(Kind::Data);
    let files = files.map(Result::unwrap).collect().await;
    cluster.bucket.limit_rate(Some(8.0));
    (cluster, ingester, files)
}

/// Returns how many tries it took.
async fn insist(cluster: &Cluster, ingester: &Ingester, pause: Duration) -> usize {
    for tries in 1..=10 {
        if write(ingester, "0", &[cluster.now]).await.is_ok() {
            return tries;
        }
        tokio::time::sleep(pause).await;
    }
    panic!("no try gets through");
}

#[tokio::test(start_paused = true)]
async fn a_retry_whose_files_take_long_to_read_is_acknowledged_at_a_later_try() {
    for pause in [Duration::ZERO, Duration::from_mins(5)] {
        let (cluster, ingester, _) = crowded().await;
        assert!(insist(&cluster, &ingester, pause).await > 1);
        assert_eq!(cluster.stored().await.1, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_lost_after_a_slow_retry_check_has_passed_it_is_noticed() {
    for is_overwritten in [false, true] {
        let (cluster, ingester, files) = crowded().await;
        insist(&cluster, &ingester, Duration::ZERO).await;
        cluster.bucket.limit_rate(None);
        let (store, file) = (cluster.flusher().store, &files[100]);
        if is_overwritten {
            let zeros = vec![0; store.head(file).await.unwrap().bytes as usize];
            store.put(file, zeros.into()).await.unwrap();
        } else {
            store.delete(std::slice::from_ref(file)).await.unwrap();
        }
        let refusal = write(&ingester, "0", &[cluster.now]).await.unwrap_err();
        assert!(refusal.to_string().contains(&file.to_string()), "{refusal}");
    }
}
