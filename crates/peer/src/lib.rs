//! The desktop that guesses ahead.
