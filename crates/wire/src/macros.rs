//! The statements that give a type its encoding.
//!
//! Each takes its type apart without a wildcard, so a field or variant that has no number does not
//! compile. Nor does a number that is used twice.

/// Numbers the fields of a struct: `message!(Part { 1 min, 2 max });`
#[macro_export]
macro_rules! message {
    ([$($generics:tt)*] $type:ty { $($number:literal $field:ident),* $(,)? }) => {
        impl<$($generics)*> $crate::Message for $type {
            #[inline]
            fn put_fields(&self, out: &mut Vec<u8>) {
                let Self { $($field),* } = self;
                $($crate::Field::put_field($field, $number, out);)*
            }

            #[inline]
            fn take_fields(input: $crate::Input) -> $crate::Result<Self> {
                $crate::take_fields!(input, $($number $field),*);
                Ok(Self { $($field),* })
            }
        }
        $crate::nested!([$($generics)*] $type);
    };
    ($type:ident $fields:tt) => {
        $crate::message!([] $type $fields);
    };
}

/// Numbers the variants of an enum, from 1, and the fields of each:
/// `oneof!(Request { 1 Apply(operation), 2 Claimed, 3 Release { 1 id } });`
///
/// Every variant is a message, so it can gain fields. Those of a tuple are numbered by position. No
/// variant stands for an absent value, so add a field of such a type as an `Option`.
#[macro_export]
macro_rules! oneof {
    ([$($generics:tt)*] $type:ty { $(
        $number:literal $variant:ident
        $(($($item:ident),+))?
        $({ $($field_number:literal $field:ident),+ $(,)? })?
    ),+ $(,)? }) => {
        impl<$($generics)*> $crate::Message for $type {
            fn put_fields(&self, out: &mut Vec<u8>) {
                match self {$(
                    Self::$variant $(($($item),+))? $({ $($field),+ })? => {
                        $crate::for_macros::put_key($number, $crate::WireType::LengthDelimited, out);
                        $crate::for_macros::put_delimited(out, |_out| {
                            $(
                                let mut position = 0;
                                $(position += 1; $crate::Field::put_field($item, position, _out);)+
                            )?
                            $($($crate::Field::put_field($field, $field_number, _out);)+)?
                        });
                    }
                )+}
            }

            fn take_fields(mut input: $crate::Input) -> $crate::Result<Self> {
                let mut found = Err($crate::Error::Malformed("a variant is missing"));
                while let Some((number, wire)) = input.key()? {
                    #[deny(unreachable_patterns)]
                    match (number, wire) {
                        $(($number, $crate::WireType::LengthDelimited) => {
                            let _fields = input.delimited()?;
                            $(let ($($item,)+) = $crate::Message::take_fields(_fields)?;)?
                            $($crate::take_fields!(_fields, $($field_number $field),+);)?
                            found = Ok(Self::$variant $(($($item),+))? $({ $($field),+ })?);
                        })+
                        _ => {
                            input.skip(number, wire)?;
                            found = found.or(Err($crate::Error::TooNew(stringify!($type))));
                        }
                    }
                }
                found
            }
        }
        $crate::nested!([$($generics)*] $type);
    };
    ($type:ident $variants:tt) => {
        $crate::oneof!([] $type $variants);
    };
}

/// Numbers the variants of an enum that has no fields, from 0, which an absent value means:
/// `enumeration!(Signal { 0 Logs, 1 Spans });`
#[macro_export]
macro_rules! enumeration {
    ($type:ident { $($number:literal $variant:ident),+ $(,)? }) => {
        $crate::convert!(
            $type as u32,
            |value| match value { $($type::$variant => $number),+ },
            |number| {
                #[deny(unreachable_patterns)]
                match number {
                    $($number => Ok($type::$variant),)+
                    _ => Err($crate::Error::TooNew(stringify!($type))),
                }
            }
        );
    };
}

/// Encodes a newtype as the value that it wraps: `newtype!(Version(u64));`
#[macro_export]
macro_rules! newtype {
    ($type:ident($inner:ty)) => {
        impl $crate::Value for $type {
            const WIRE: $crate::WireType = <$inner as $crate::Value>::WIRE;

            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                $crate::Value::put(&self.0, out);
            }

            #[inline]
            fn take(input: &mut $crate::Input) -> $crate::Result<Self> {
                $crate::Value::take(input).map(Self)
            }
        }
    };
}

/// Encodes a type as another, given a function each way. The way back may refuse a value:
/// `convert!(Tenant as Arc<str>, |tenant| tenant.0.clone(), |name| check(name));`
#[macro_export]
macro_rules! convert {
    ($type:ty as $stored:ty, $to_stored:expr, $from_stored:expr $(,)?) => {
        impl $crate::Value for $type {
            const WIRE: $crate::WireType = <$stored as $crate::Value>::WIRE;

            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                let to_stored: fn(&Self) -> $stored = $to_stored;
                $crate::Value::put(&to_stored(self), out);
            }

            #[inline]
            fn take(input: &mut $crate::Input) -> $crate::Result<Self> {
                let from_stored: fn($stored) -> $crate::Result<Self> = $from_stored;
                from_stored($crate::Value::take(input)?)
            }
        }
    };
}

/// Lets a message be a field of another.
#[doc(hidden)]
#[macro_export]
macro_rules! nested {
    ([$($generics:tt)*] $type:ty) => {
        impl<$($generics)*> $crate::Value for $type {
            const WIRE: $crate::WireType = $crate::WireType::LengthDelimited;

            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                $crate::for_macros::put_delimited(out, |out| $crate::Message::put_fields(self, out));
            }

            #[inline]
            fn take(input: &mut $crate::Input) -> $crate::Result<Self> {
                $crate::Message::take_fields(input.delimited()?)
            }
        }
    };
}

/// Reads all of an `Input` into a variable for each field.
#[doc(hidden)]
#[macro_export]
macro_rules! take_fields {
    ($input:expr, $($number:literal $field:ident),*) => {
        let mut input = $input;
        $(let mut $field = None;)*
        while let Some((number, wire)) = input.key()? {
            #[deny(unreachable_patterns)]
            match number {
                $($number => $crate::Field::merge(&mut $field, wire, &mut input)?,)*
                _ => input.skip(number, wire)?,
            }
        }
        $(let $field = $crate::for_macros::or_absent($field)?;)*
    };
}
