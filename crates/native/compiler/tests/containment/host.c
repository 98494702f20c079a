/* A program that loads the whole server as a module, whose libraries stay out of the program's sight. */
#include <dlfcn.h>

int main(int count, char **arguments) {
    int (*serve)(int, char **) = (int (*)(int, char **))dlsym(dlopen(arguments[1], RTLD_NOW), "main");
    return serve(count - 1, arguments + 1);
}
