//! System tests: real `clonesafe` processes, sockets, disks and PostgreSQL.
