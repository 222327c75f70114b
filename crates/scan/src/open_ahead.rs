//! Opens files ahead of their reader, and no further ahead than keeps it busy.
//!
//! A scan may be given up long before its end, and a footer that was decoded early has left the cache when
//! its rows are read. So only so many bytes of footers are opened and not yet taken. That limit doubles
//! whenever the reader has had to wait.

use std::{mem::take, task::Poll};

use futures::{
    Stream, StreamExt,
    future::BoxFuture,
    stream::{self, FuturesUnordered},
};

use crate::Result;

/// Opens some files, and says how many bytes of footers they have. It ends with something for each file.
pub(crate) type Opens<'a, T> = (usize, BoxFuture<'a, Result<Vec<T>>>);

/// The batches that `divide` makes of `files`, as they end.
pub(crate) fn open_ahead<'a, F, T: 'a>(
    files: impl Stream<Item = Result<F>> + Unpin,
    footer_bytes: impl Fn(&F) -> usize,
    mut bytes_max: usize,
    files_max: impl Fn() -> usize,
    divide: impl Fn(Vec<F>) -> Vec<Opens<'a, T>>,
) -> impl Stream<Item = Result<Vec<T>>> {
    let (mut files, mut batches) = (files.fuse(), FuturesUnordered::new());
    let (mut count, mut bytes, mut has_waited) = (0, 0, false);
    stream::poll_fn(move |context| {
        // Not after every file, so that a home gets several in one call.
        while count <= files_max() * 3 / 4 && bytes <= bytes_max / 2 {
            bytes_max = bytes_max.saturating_mul(1 + usize::from(take(&mut has_waited)));
            let (mut more, room) = (Vec::new(), files_max() - count);
            while more.len() < room
                && bytes < bytes_max
                && let Poll::Ready(Some(file)) = files.poll_next_unpin(context)?
            {
                bytes += footer_bytes(&file);
                more.push(file);
            }
            if more.is_empty() {
                break;
            }
            count += more.len();
            let each = divide(more).into_iter();
            batches.extend(each.map(|(bytes, opened)| async move { (bytes, opened.await) }));
        }
        match batches.poll_next_unpin(context) {
            Poll::Ready(Some((its_bytes, opened))) => {
                let opened = opened?;
                (count, bytes) = (count - opened.len(), bytes - its_bytes);
                Poll::Ready(Some(Ok(opened)))
            }
            Poll::Ready(None) if files.is_done() => Poll::Ready(None),
            Poll::Ready(None) => Poll::Pending,
            Poll::Pending => {
                has_waited = true;
                Poll::Pending
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use futures::FutureExt;
    use tokio::time::{Instant, sleep};

    use super::*;

    const ROUND: Duration = Duration::from_millis(100);

    /// Takes so many of 2,000 files on four homes, and reads each for so long. Gives the files that were opened,
    /// and the rounds that it took.
    async fn run(bytes_max: usize, taken: usize, reading: Duration) -> (usize, u32) {
        let (opened, began) = (Cell::new(0), Instant::now());
        let divide = |files: Vec<()>| {
            opened.set(opened.get() + files.len());
            let each = files.chunks(files.len().div_ceil(4)).map(<[_]>::to_vec);
            Vec::from_iter(each.map(|it| (it.len() * 10, sleep(ROUND).map(|()| Ok(it)).boxed())))
        };
        // As a scan's limit rises once it is seen to be worth sharing.
        let files_max = || if opened.get() == 0 { 500 } else { 2000 };
        let files = stream::repeat_with(|| Ok(())).take(2000);
        let batches = open_ahead(files, |()| 10, bytes_max, files_max, divide);
        let files = batches.flat_map(|it| stream::iter(it.unwrap())).take(taken);
        assert_eq!(files.then(|()| sleep(reading)).count().await, taken);
        (opened.get(), began.elapsed().div_duration_f64(ROUND) as u32)
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_has_few_files_opened_ahead_and_a_quick_one_waits_for_few_rounds() {
        let (opened, _) = run(200, 100, ROUND).await;
        assert!(opened <= 100 + 40, "{opened}");
        let (_, rounds) = run(200, 2000, Duration::ZERO).await;
        assert!(rounds <= 8, "{rounds}");
        assert_eq!(run(usize::MAX, 2000, Duration::ZERO).await, (2000, 1));
    }
}
