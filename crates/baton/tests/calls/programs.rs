//! A file that is run and written on one node.

use crate::Cluster;

#[test]
fn a_file_is_not_both_run_and_written_on_one_node_even_after_a_reload() {
    let cluster = Cluster::up();
    cluster.sh(r#"
        export LC_ALL=C; cp /bin/cat mnt/0/cat; cp /bin/true mnt/0/true; mkfifo input output
        is_busy() { [[ $("$@" 2>&1) = *"Text file busy"* ]]; }
        mnt/0/cat <input >output & exec 7>input 8<output; echo >&7; read <&8
        exec 9>>mnt/0/true
        for _ in 1 2; do
            is_busy sh -c ': >>mnt/0/cat'
            is_busy python3 -c 'import os; os.truncate("mnt/0/cat", 0)'
            is_busy env mnt/0/true
            baton dev reload . 0
        done
        exec 7>&- 9>&-; wait
        cmp /bin/cat mnt/1/cat; : >>mnt/0/cat; mnt/0/true"#);
}

#[test]
fn a_program_can_be_run_as_soon_as_it_is_written_and_replaced_as_soon_as_it_ends() {
    Cluster::up().sh("for _ in {1..200}; do cp /bin/true mnt/0/tool; mnt/0/tool; done");
}
