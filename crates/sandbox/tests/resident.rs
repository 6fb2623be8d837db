//! What a process holds after its threads have freed their memory. This has a program to itself,
//! since it measures the whole process.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

mod churn;

#[test]
fn memory_that_many_threads_have_freed_goes_back_to_the_system() {
    churn::assert_freed_memory_is_returned();
}
