//! What counts towards a node's one resignation in five minutes.

use super::*;

#[test]
fn a_leader_that_had_lost_the_bucket_still_hands_over_when_it_is_slow() {
    check(20, |cluster| async move {
        silence(&cluster, to_bucket(LEADER));
        sleep(seconds(20)).await;
        assert_eq!(cluster.leaders(), [STANDBY]);
        for (slow, other) in [(STANDBY, LEADER), (LEADER, STANDBY)] {
            slow_down(&cluster, other, Duration::ZERO);
            sleep(seconds(60)).await;
            slow_down(&cluster, slow, cluster.universe.millis(450..900));
            let what = format!("node {slow} hands over");
            expect(seconds(15), &what, || cluster.leaders() == [other]).await;
        }
    });
}
