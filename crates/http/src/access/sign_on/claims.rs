//! Who someone is, by what the provider says in its ID token and at its userinfo endpoint. No I/O.

use serde::{Deserialize, Serialize};

/// What one of the two says. `None` is unknown, and the other may know.
pub struct Claims {
    pub email: Option<String>,
    pub is_email_verified: Option<bool>,
    pub groups: Option<Vec<String>>,
}

/// Someone whom the provider has vouched for.
#[derive(Serialize, Deserialize)]
pub struct Person {
    /// Their e-mail address, or their `sub` if that is missing or unverified.
    pub name: String,
    /// The other of the two. Revoking either puts them out.
    pub other_name: Option<String>,
    pub groups: Vec<String>,
}

impl Claims {
    pub fn is_complete(&self) -> bool {
        self.email.is_some() && self.is_email_verified.is_some() && self.groups.is_some()
    }

    /// An address is unverified if either calls it so.
    pub fn add(&mut self, more: Self) {
        let verdicts = [self.is_email_verified, more.is_email_verified];
        self.is_email_verified = verdicts.into_iter().flatten().min();
        self.email = self.email.take().or(more.email);
        self.groups = self.groups.take().or(more.groups);
    }

    pub fn into_person(self, subject: String) -> Person {
        let (name, other_name) = match self.email.filter(|it| !it.is_empty()) {
            Some(email) if self.is_email_verified != Some(false) => (email, Some(subject)),
            email => (subject, email),
        };
        Person {
            name,
            other_name,
            groups: self.groups.unwrap_or_default(),
        }
    }
}

impl Person {
    /// The name may be pasted from the audit trail, which puts `user:` before it.
    pub fn is_called(&self, name: &str) -> bool {
        let name = name.trim();
        let readings = [name, name.strip_prefix("user:").unwrap_or(name)];
        let mut names = [&self.name].into_iter().chain(&self.other_name);
        names.any(|own| readings.iter().any(|it| own.eq_ignore_ascii_case(it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_person_is_known_by_a_name_that_is_pasted_from_the_trail() {
        let person = Person {
            name: "ann@example.com".into(),
            other_name: Some("user:17".into()),
            groups: Vec::new(),
        };
        for name in ["user:ann@example.com", "Ann@example.com ", "user:17"] {
            assert!(person.is_called(name), "{name}");
        }
        assert!(!person.is_called("key:ann@example.com"));
    }
}
