set -e
c++ -O2 -shared -fPIC -static-libstdc++ -Wl,-Bsymbolic -o libtensorflow_framework.so replicas.cc
strip -o libtorch_cpu.so libtensorflow_framework.so
