//! Reads the data folders that earlier releases wrote.
#![allow(dead_code)]
mod old;
