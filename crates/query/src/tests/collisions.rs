//! Requests that were crafted to share an unkeyed XXH3 with another. Each must get its own answer.

use stratum_model::*;

use super::{fixture::Fixture, records::Record};

/// At byte 6 of [`hosts`], it leaves the hash of the request of [`count`] as it was.
const FOR_THE_CACHE: &str = "\
    fVGbJ_2;>FgWdlY:@Fr39xZXsdHK=DqjYjijJfZJoripiCHSr;6=xDIl<Bky<d>hGJZRiMzecnLUG3Izsf9kh<YT\
    9:Xiwi;5HHJCb9GiB=C/9pjZ<dlv:id5gqG5q<d98pVey@T&0Lyxah:zcR;lXCLqyYnu~wuF:IP8IYfyjklWa:xu\
    alNRIh;jddlFkbrGu0JN9kXzqh:4J7g:PZp2Iqg;2E2>557XficucF;9GC@H@y98M3TaiEq7>OFgB=0Yer&hHZ=e\
    lvqkY8fS<diZuRa699Qmu=QGKz4BhVBAnie1fyR6J1QedFyVAQ9SHi2mH-zKjQo;5=A@Rg;awHBD,bRvreOF>oZW\
    U8~jDH_qCEGn;9_wdnQNMg3KabyZd6p3RnATQnd~S<hfveWrKn;w7r<GGh%M5@uaH:d=jgU_jgtKhIH5p==kJl6_\
    S:kcv37fZ1__a=H!MwJE4:JAg=p&iBwed6zf~l6=XxNoA7KSGG8S9iiw=bdGgAvAOyFJ6lk:";

fn hosts() -> String {
    let names = Vec::from_iter((0..100).map(|number| format!("web-{number}")));
    format!("^(?:{})$", names.join("|"))
}

fn spliced(at: usize, text: &str) -> String {
    let mut pattern = hosts();
    pattern.replace_range(at..at + text.len(), text);
    pattern
}

fn count(pattern: &str) -> String {
    format!("SELECT count(*) FROM logs WHERE host ~ '{pattern}'")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crafted_request_does_not_leave_its_count_in_the_cache_for_another() {
    let mut fixture = Fixture::new(1).await;
    let record = |number| {
        let origin = Origin {
            resource: vec![(
                "host.name".into(),
                Value::Text(format!("web-{number}").into()),
            )],
            ..Origin::default()
        };
        let log = Log {
            time: fixture.start,
            ..Log::default()
        };
        Record::Log(origin, log)
    };
    let records = (0..100).map(record).collect();
    fixture.commit(Signal::Logs, records).await;
    assert_ne!(
        fixture.lines(&count(&spliced(6, FOR_THE_CACHE))).await,
        ["100"]
    );
    assert_eq!(fixture.lines(&count(&hosts())).await, ["100"]);
}
