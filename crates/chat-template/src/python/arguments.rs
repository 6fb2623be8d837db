//! A call's arguments, each of which Python lets a template give by position or by name.

use minijinja::value::{Kwargs, from_args};
use minijinja::{Error, ErrorKind, Value};

/// The value of each of the parameters `names`. One that is left out, or is `none`, is `None`.
pub(super) fn bind<const N: usize>(
    given: &[Value],
    names: [&str; N],
) -> Result<[Option<Value>; N], Error> {
    let (by_position, by_name): (&[Value], Kwargs) = from_args(given)?;
    if by_position.len() > N {
        return Err(ErrorKind::TooManyArguments.into());
    }
    let bound = std::array::from_fn(|index| {
        let value = by_position.get(index).cloned().or_else(|| by_name.get(names[index]).ok());
        value.filter(|value| !value.is_none() && !value.is_undefined())
    });
    by_name.assert_all_used().map(|()| bound)
}

/// An argument that must be a string.
pub(super) fn text(argument: &Option<Value>) -> Result<&str, Error> {
    let value = argument.as_ref().ok_or(ErrorKind::MissingArgument)?;
    value.as_str().ok_or(Error::new(ErrorKind::InvalidOperation, "a string was expected"))
}

/// An argument that must be an integer, if it is given.
pub(super) fn integer(argument: Option<Value>) -> Result<Option<i64>, Error> {
    argument.map(i64::try_from).transpose()
}

/// An argument that is a switch, and off unless it is given.
pub(super) fn is_on(argument: Option<Value>) -> bool {
    argument.is_some_and(|value| value.is_true())
}
