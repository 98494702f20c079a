CFLAGS ?= -O2 -g

store: store.c
