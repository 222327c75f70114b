//! Keeps other people's names out of a bucket's listings.
//!
//! S3 takes any key, but our client fails a whole page of a listing for one that has `//` or a control
//! character. And it reports a folder marker, `catalog/`, as an object `catalog` that cannot be
//! read. Stratum writes no such keys, so they are cut out of the reply before the client parses it.

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
    path::Path,
};

#[derive(Debug)]
pub(crate) struct SkipForeignKeys<T>(pub T);

impl<T: HttpConnector> HttpConnector for SkipForeignKeys<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(SkipForeignKeys(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for SkipForeignKeys<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = lists(&request);
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let page = without_foreign_keys(&String::from_utf8_lossy(&body.bytes().await?));
        Ok(HttpResponse::from_parts(parts, page.into()))
    }
}

pub(crate) fn lists(request: &HttpRequest) -> bool {
    let query = request.uri().query().unwrap_or_default();
    query
        .split('&')
        .any(|it| matches!(it, "list-type=2" | "comp=list"))
}

fn without_foreign_keys(page: &str) -> String {
    let is_object = |key: &str| !key.ends_with('/') && is_path(key);
    if page.contains("<EnumerationResults") {
        let page = retain(page, "Blob", "Name", is_object);
        return retain(&page, "BlobPrefix", "Name", is_path);
    }
    let page = retain(page, "Contents", "Key", is_object);
    retain(&page, "CommonPrefixes", "Prefix", is_path)
}

/// `key` is as XML escapes it, in which a control character is a numeric reference.
fn is_path(key: &str) -> bool {
    let is_control = |reference: &str| {
        let number = reference.split(';').next().unwrap_or_default();
        let code = match number.strip_prefix('x') {
            Some(hex) => u8::from_str_radix(hex, 16),
            None => number.parse(),
        };
        code.is_ok_and(|code| code.is_ascii_control())
    };
    Path::parse(key).is_ok() && !key.split("&#").skip(1).any(is_control)
}

/// Drops each `element` whose `field` is not kept. A `<` in a key is escaped, so every one in the
/// page begins a tag.
fn retain(page: &str, element: &str, field: &str, is_kept: impl Fn(&str) -> bool) -> String {
    let tags = |name| (format!("<{name}>"), format!("</{name}>"));
    let ((open, close), (open_field, close_field)) = (tags(element), tags(field));
    let (mut kept, mut rest) = (String::with_capacity(page.len()), page);
    while let Some(start) = rest.find(&open)
        && let Some(length) = rest[start..].find(&close)
    {
        let (whole, after) = rest.split_at(start + length + close.len());
        let value = whole[start..].split_once(&open_field);
        let value = value.and_then(|(_, it)| it.split_once(&close_field));
        let keeps = value.is_none_or(|(value, _)| is_kept(value));
        kept.push_str(if keeps { whole } else { &whole[..start] });
        rest = after;
    }
    kept + rest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_client_can_name_stays_in_a_listing() {
        let object = |key| format!("<Contents><Key>{key}</Key><Size>0</Size></Contents>");
        let folder = |key| format!("<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>");
        let page =
            |items: &[String]| format!("<R><Prefix>a/</Prefix>{}<Next/></R>", items.concat());
        let own = [object("a/b"), object("it&#39;s/&lt;b"), folder("a/b/")];
        let foreign = ["a/", "a//b", "a/../b", "a/b\r", "a/b&#xD;", "a/b&#13;"].map(object);
        let all = [&own[..1], &foreign, &own[1..], &[folder("a//")]].concat();
        assert_eq!(without_foreign_keys(&page(&all)), page(&own));
    }
}
