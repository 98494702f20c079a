CXXFLAGS ?= -O2 -g

board: board.cpp libcodec.so
	$(CXX) $(CXXFLAGS) -pthread board.cpp -L. -lcodec -Wl,-rpath,'$$ORIGIN' -o $@

libcodec.so: codec.cpp
	$(CXX) $(CXXFLAGS) -fPIC -shared $< -o $@
