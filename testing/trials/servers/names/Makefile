CFLAGS ?= -O2 -g

names: names.c
