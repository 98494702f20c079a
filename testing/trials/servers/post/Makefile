CFLAGS ?= -O2 -g

post: post.c
