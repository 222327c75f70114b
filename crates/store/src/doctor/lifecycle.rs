//! Looks for lifecycle rules that would take a store's objects from under it. Some that it needs are as
//! old as the store, so no age is safe.

use std::time::Duration;

use http::Method;
use object_store::{
    ClientOptions,
    client::{HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector},
    path::Path,
    signer::{SignedUrlOptions, Signer},
};
use serde::{Deserialize, de::IgnoredAny};

use super::{Outcome, Verdict};
use crate::backend::Backend;

const ADVICE: &str = "make sure that none expires or archives current objects under the prefix";
/// An object in these cannot be read until it has been restored.
const ARCHIVES: [&str; 2] = ["GLACIER", "DEEP_ARCHIVE"];

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Configuration {
    rule: Vec<Rule>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Rule {
    #[serde(rename = "ID")]
    id: String,
    status: String,
    /// The older place of the filter's.
    prefix: String,
    filter: Filter,
    expiration: Expiration,
    transition: Vec<Transition>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Filter {
    prefix: String,
    tag: Vec<IgnoredAny>,
    and: Option<Box<Filter>>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Expiration {
    days: u32,
    date: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Transition {
    storage_class: String,
}

pub(super) async fn check(backend: &Backend) -> Outcome {
    let signer = backend.remote.as_ref().map(|it| it.builder.s3_signer());
    let (Some(remote), Some(signer)) = (&backend.remote, signer.transpose()?.flatten()) else {
        return Ok(unknown("only S3 shows them, to a signed request"));
    };
    // An error would quote the signed URL.
    Ok(match fetch(&*signer).await {
        Ok(reply) => judge(&reply, &remote.prefix),
        Err(_) => unknown("the request failed"),
    })
}

async fn fetch(signer: &dyn Signer) -> Result<String, Box<dyn std::error::Error>> {
    let options = SignedUrlOptions::new().with_query([("lifecycle", "")]);
    let (bucket, validity) = (Path::default(), Duration::from_mins(15));
    let url = signer
        .signed_url_opts(Method::GET, &bucket, validity, &options)
        .await?;
    let mut request = HttpRequest::new(HttpRequestBody::empty());
    *request.uri_mut() = url.as_str().parse()?;
    let client =
        ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(true))?;
    let reply = client.execute(request).await?.into_body().bytes().await?;
    Ok(String::from_utf8_lossy(&reply).into())
}

fn unknown(why: &str) -> (Verdict, String) {
    (
        Verdict::Unknown,
        format!("the rules cannot be read ({why}): {ADVICE}"),
    )
}

fn judge(reply: &str, prefix: &Path) -> (Verdict, String) {
    let rules = match quick_xml::de::from_str::<Configuration>(reply) {
        Ok(found) if reply.contains("LifecycleConfiguration") && !reply.contains("<Error") => {
            found.rule
        }
        _ if reply.contains("<Code>NoSuchLifecycleConfiguration<") => Vec::new(),
        _ if reply.contains("<Code>AccessDenied<") => {
            return unknown("that needs s3:GetLifecycleConfiguration");
        }
        _ => return unknown("the bucket does not give them"),
    };
    let findings = rules
        .iter()
        .filter(|it| it.applies_under(prefix))
        .filter_map(Rule::harm);
    (findings.max()).unwrap_or((
        Verdict::Ok,
        "no rule expires or archives the store's objects".into(),
    ))
}

impl Rule {
    /// Stratum tags nothing, and has objects of all sizes.
    fn applies_under(&self, prefix: &Path) -> bool {
        let filter = self.filter.and.as_deref().unwrap_or(&self.filter);
        let own = [&*self.prefix, &filter.prefix].concat();
        let store = format!("{prefix}/");
        let store = store.trim_start_matches('/');
        self.status == "Enabled"
            && filter.tag.is_empty()
            && (store.starts_with(&own) || own.starts_with(store))
    }

    fn harm(&self) -> Option<(Verdict, String)> {
        let archives = |it: &Transition| ARCHIVES.contains(&&*it.storage_class);
        let (verdict, effect) = if self.expiration.days > 0 || self.expiration.date.is_some() {
            (
                Verdict::Failed,
                "would delete objects that the store needs: remove it, and set a retention",
            )
        } else if self.transition.iter().any(archives) {
            (
                Verdict::Failed,
                "would archive objects that the store must read: remove it",
            )
        } else if !self.transition.is_empty() {
            (
                Verdict::Warning,
                "moves objects to a class in which reads may cost more",
            )
        } else {
            return None;
        };
        Some((verdict, format!("the rule {:?} {effect}", self.id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rule_that_can_take_the_stores_objects_fails() {
        use Verdict::{Failed, Ok, Unknown, Warning};
        let expires = "<Expiration><Days>90</Days></Expiration>";
        let moves = |to| {
            format!("<Transition><Days>9</Days><StorageClass>{to}</StorageClass></Transition>")
        };
        let tidies = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>\
            <NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays></NoncurrentVersionExpiration>";
        let under = |prefix| format!("<Filter><Prefix>{prefix}</Prefix></Filter>");
        let tagged = "<Filter><And><Prefix>a/</Prefix><Tag><Key>k</Key></Tag></And></Filter>";
        let cases = [
            ("a/b", "<Filter/>", expires, Failed),
            ("a/b", &under("a"), expires, Failed),
            ("a/b", &under("a/b/data/"), expires, Failed),
            ("", &under("data/"), expires, Failed),
            ("a/b", &under("a/bc"), expires, Ok),
            ("a/b", "<Prefix>other/</Prefix>", expires, Ok),
            ("a/b", tagged, expires, Ok),
            ("a/b", "", tidies, Ok),
            ("a/b", "", &moves("STANDARD_IA"), Warning),
            (
                "a/b",
                "",
                &(moves("STANDARD_IA") + &moves("GLACIER")),
                Failed,
            ),
        ];
        for (prefix, filter, action, expected) in cases {
            for (status, expected) in [("Enabled", expected), ("Disabled", Ok)] {
                let rule =
                    format!("<Rule><ID>r</ID>{filter}<Status>{status}</Status>{action}</Rule>");
                let reply = format!("<LifecycleConfiguration>{rule}</LifecycleConfiguration>");
                assert_eq!(judge(&reply, &prefix.into()).0, expected, "{rule}");
            }
        }
        let error = |code| format!("<Error><Code>{code}</Code></Error>");
        for (reply, expected) in [
            (error("NoSuchLifecycleConfiguration"), Ok),
            (error("AccessDenied"), Unknown),
            ("<ListBucketResult/>".into(), Unknown),
        ] {
            assert_eq!(judge(&reply, &"a".into()).0, expected, "{reply}");
        }
    }
}
