//! The file of keys and groups. It holds only the keys' hashes: a key is 256 random bits, so a fast hash without
//! salt is enough.

use std::{collections::HashMap, fmt, str::FromStr};

use chrono::{DateTime, NaiveDate, SecondsFormat, Utc};
use serde::{
    Deserialize, Deserializer,
    de::{Error, IntoDeserializer},
};
use sha2::{Digest, Sha256};
use stratum_model::Tenant;

use super::{Services, limits::Limits, roles::AccessRole, sign_on::Person};
use crate::audit;

/// None implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    Write,
    Read,
    /// Changes saved searches, dashboards and alert rules.
    Edit,
    /// For operators: it reaches what all tenants share, such as the retention.
    Admin,
    /// For Prometheus, which should not be trusted with `admin`.
    Metrics,
    /// Removes the tenant's records for good.
    Purge,
}

impl Scope {
    pub const ALL: [Self; 6] = [
        Self::Write,
        Self::Read,
        Self::Edit,
        Self::Admin,
        Self::Metrics,
        Self::Purge,
    ];
}

impl FromStr for Scope {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// The SHA-256 of a key's secret.
pub type KeyHash = [u8; 32];

pub(super) fn hash_of(secret: &[u8]) -> KeyHash {
    Sha256::digest(secret).into()
}

/// An unknown field is refused: whoever writes `disabled = true` must not think that it worked.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Key {
    sha256: String,
    pub name: Option<String>,
    #[serde(default, deserialize_with = "moment")]
    pub expires: Option<DateTime<Utc>>,
    pub tenant: Tenant,
    pub scopes: Vec<Scope>,
    #[serde(default)]
    pub services: Services,
    #[serde(default)]
    revoked: bool,
}

/// TOML's own date or time, or the same in quotes.
fn moment<'de, D: Deserializer<'de>>(value: D) -> Result<Option<DateTime<Utc>>, D::Error> {
    let value = toml::Value::deserialize(value)?;
    let text = (value.as_datetime().map(ToString::to_string)).or(value.as_str().map(str::to_owned));
    let moment = text.as_deref().and_then(Key::parse_expiry).map(Some);
    moment.ok_or_else(|| Error::custom("expected a date, or a time with its zone"))
}

impl Key {
    /// RFC 3339, or a date, which means its first moment in UTC.
    pub fn parse_expiry(text: &str) -> Option<DateTime<Utc>> {
        let day = || {
            Some(
                text.parse::<NaiveDate>()
                    .ok()?
                    .and_hms_opt(0, 0, 0)?
                    .and_utc(),
            )
        };
        text.parse().ok().or_else(day)
    }

    fn is_valid(&self) -> bool {
        !self.revoked && self.expires.is_none_or(|it| Utc::now() < it)
    }

    /// `None` if it may not write at all.
    pub(super) fn writable(&self) -> Option<&Services> {
        (self.is_valid() && self.scopes.contains(&Scope::Write)).then_some(&self.services)
    }

    /// The secret for the client, and what the file holds of it.
    pub fn generate(tenant: Tenant, scopes: Vec<Scope>) -> (String, Self) {
        // The prefix lets scanners find a key that has leaked.
        let secret = format!("stratum_{}", hex::encode(rand::random::<[u8; 32]>()));
        let sha256 = hex::encode(hash_of(secret.as_bytes()));
        (
            secret,
            Self {
                sha256,
                name: None,
                expires: None,
                tenant,
                scopes,
                services: Services::default(),
                revoked: false,
            },
        )
    }

    /// Without a name, it is known by the start of its hash.
    pub(super) fn role(&self) -> AccessRole {
        AccessRole {
            name: (self.name.clone()).unwrap_or_else(|| format!("{:.12}", self.sha256)),
            tenant: self.tenant.clone(),
            scopes: self.scopes.clone(),
            services: self.services.clone(),
        }
    }

    pub fn to_toml(&self) -> String {
        let expires = self
            .expires
            .map(|it| it.to_rfc3339_opts(SecondsFormat::Secs, true));
        let fields: [(_, Option<toml::Value>); _] = [
            ("sha256", Some(self.sha256.as_str().into())),
            ("tenant", Some(self.tenant.as_str().into())),
            (
                "scopes",
                Some(Vec::from_iter(self.scopes.iter().map(Scope::to_string)).into()),
            ),
            (
                "services",
                self.services.patterns().map(|it| it.to_vec().into()),
            ),
            ("name", self.name.as_deref().map(Into::into)),
            ("expires", expires.map(Into::into)),
        ];
        let lines = fields
            .into_iter()
            .filter_map(|(name, value)| Some(format!("{name} = {}\n", value?)));
        format!("[[key]]\n{}", String::from_iter(lines))
    }
}

/// Never quotes a line of the file, into which someone may have pasted a key by mistake.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidKeys(String);

/// The default lets nobody in.
#[derive(Default)]
pub struct Keys {
    by_hash: HashMap<KeyHash, Key>,
    groups: Vec<AccessRole>,
    revoked_people: Vec<String>,
    limits: HashMap<Tenant, Limits>,
}

impl Keys {
    pub fn is_empty(&self) -> bool {
        self.by_hash.is_empty() && self.groups.is_empty()
    }

    /// Those that a person has by being in these groups, in the order of the file.
    pub(super) fn roles_of(&self, person: &Person) -> Vec<&AccessRole> {
        let is_revoked = self.revoked_people.iter().any(|it| person.is_called(it));
        Vec::from_iter(
            self.groups
                .iter()
                .filter(|it| !is_revoked && person.groups.contains(&it.name)),
        )
    }

    /// The time that this takes can tell only of the hash, which leads to no key.
    pub(super) fn find(&self, secret: &[u8]) -> Option<&Key> {
        self.by_hash
            .get(&hash_of(secret))
            .filter(|key| key.is_valid())
    }

    /// Revoked ones too.
    pub(super) fn listed(&self) -> impl Iterator<Item = KeyHash> {
        self.by_hash.keys().copied()
    }

    /// Those that may write.
    pub(super) fn writers(&self) -> impl Iterator<Item = (KeyHash, Services)> {
        (self.by_hash.iter()).filter_map(|(hash, key)| Some((*hash, key.writable()?.clone())))
    }

    pub(super) fn limits(&self, tenant: &Tenant) -> Limits {
        self.limits.get(tenant).copied().unwrap_or_default()
    }
}

impl FromStr for Keys {
    type Err = InvalidKeys;

    fn from_str(text: &str) -> Result<Self, InvalidKeys> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct File {
            #[serde(default)]
            key: Vec<Key>,
            #[serde(default)]
            group: Vec<AccessRole>,
            #[serde(default)]
            person: Vec<Person>,
            #[serde(default)]
            limits: HashMap<Tenant, Limits>,
        }
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Person {
            name: String,
            revoked: bool,
        }
        let file: File = toml::from_str(text).map_err(|error| {
            let start = error.span().unwrap_or_default().start;
            let (before, rest) = text.split_at(text.floor_char_boundary(start));
            let invisible = match rest.chars().next() {
                Some('\r') if !rest.starts_with("\r\n") => {
                    ", at a carriage return without a line feed"
                }
                Some(it) if it.is_whitespace() && !it.is_ascii() => {
                    ", at a space that is not ASCII's"
                }
                _ => "",
            };
            InvalidKeys(format!(
                "line {}: {}{invisible}",
                before.matches('\n').count() + 1,
                without_keys(error.message())
            ))
        })?;
        let mut tenants = file
            .key
            .iter()
            .map(|it| &it.tenant)
            .chain(file.group.iter().map(|it| &it.tenant));
        if let Some(tenant) = tenants.find(|it| **it == audit::tenant()) {
            return Err(InvalidKeys(format!(
                "the tenant {tenant} is the audit trail's, which the scope admin reads"
            )));
        }
        let revoked = file.person.into_iter().filter(|it| it.revoked);
        let mut by_hash = HashMap::new();
        for (number, key) in (1..).zip(file.key) {
            let invalid = |problem| InvalidKeys(format!("[[key]] number {number}: {problem}"));
            let mut hash = [0; 32];
            hex::decode_to_slice(&key.sha256, &mut hash).map_err(|_| {
                invalid("sha256 must be 64 hex digits, the hash of the key; `stratum key new` writes it")
            })?;
            if by_hash.insert(hash, key).is_some() {
                return Err(invalid(
                    "an earlier one has the same sha256; remove one of them",
                ));
            }
        }
        Ok(Self {
            by_hash,
            groups: file.group,
            revoked_people: revoked.map(|it| it.name).collect(),
            limits: file.limits,
        })
    }
}

/// The parser's messages name the value that they object to.
fn without_keys(message: &str) -> String {
    let words = message
        .split_whitespace()
        .map(|word| if word.len() > 32 { "[hidden]" } else { word });
    words.collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_holds_until_it_expires() {
        let (secret, key) = Key::generate(Tenant::default(), vec![Scope::Read]);
        for (expires, expected) in [
            ("2001-02-03", Some(false)),
            ("2999-02-03", Some(true)),
            ("2001-02-03T04:05:06+01:00", Some(false)),
            ("'2999-02-03T04:05:06Z'", Some(true)),
            ("2999-02-03T04:05:06", None),
            ("'never'", None),
        ] {
            let keys = format!("{}expires = {expires}", key.to_toml()).parse::<Keys>();
            let holds = keys.ok().map(|it| it.find(secret.as_bytes()).is_some());
            assert_eq!(holds, expected, "{expires}");
        }
    }

    #[test]
    fn a_mistake_is_placed_but_not_quoted() {
        let (secret, key) = Key::generate(Tenant::default(), vec![Scope::Read]);
        let good = key.to_toml();
        assert!(
            good.parse::<Keys>()
                .unwrap()
                .find(secret.as_bytes())
                .is_some()
        );
        let check = |text: String, expected: &str| {
            let error = text.parse::<Keys>().err().unwrap().to_string();
            assert!(
                error.contains(expected) && !error.contains(&secret),
                "{error}"
            );
        };
        check(
            good.replace(&key.sha256, &secret),
            "number 1: sha256 must be",
        );
        check(good.replace("read", &secret), "line 4: unknown variant");
        check(good.replace("default", &secret), "line 3");
        check(format!("{good}{secret}"), "line 5");
        check(good.replace("[[key]]", "[[keys]]"), "unknown field `keys`");
        check(format!("{good}disabled = true"), "unknown field `disabled`");
        check(good.replace('\n', "\r"), "at a carriage return");
        check(good.replace("= ", "=\u{a0}"), "at a space that is not");
        check(good.repeat(2), "number 2: an earlier one");
        check(
            format!("{good}[limits.default]\nqueries = 1"),
            "line 6: unknown field `queries`",
        );
    }
}
