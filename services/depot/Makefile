CFLAGS ?= -O2 -Wall

depot: depot.c

clean:
	rm -rf depot build

.PHONY: clean
