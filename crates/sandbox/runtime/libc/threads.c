/* Locks, which only one thread ever takes. */
#include <cordon.h>
#include <errno.h>
#include <pthread.h>

int pthread_mutexattr_init(pthread_mutexattr_t *attributes) { return attributes->__align = PTHREAD_MUTEX_DEFAULT, 0; }
int pthread_mutexattr_settype(pthread_mutexattr_t *attributes, int type) {
    return (unsigned)type > PTHREAD_MUTEX_ADAPTIVE_NP ? EINVAL : (attributes->__align = type, 0);
}

int pthread_mutex_init(pthread_mutex_t *mutex, const pthread_mutexattr_t *attributes) {
    return mutex->__data.__count = 0, mutex->__data.__kind = attributes ? attributes->__align : PTHREAD_MUTEX_DEFAULT, 0;
}

int pthread_mutex_destroy(pthread_mutex_t *mutex) { return mutex->__data.__count ? EBUSY : 0; }

int pthread_mutex_lock(pthread_mutex_t *mutex) {
    if (mutex->__data.__count && mutex->__data.__kind == PTHREAD_MUTEX_ERRORCHECK) return EDEADLK;
    return mutex->__data.__count++, 0;
}

int pthread_mutex_trylock(pthread_mutex_t *mutex) {
    if (mutex->__data.__count && mutex->__data.__kind != PTHREAD_MUTEX_RECURSIVE)
        cordon_diverge("pthread_mutex_trylock of a mutex that is held");
    return mutex->__data.__count++, 0;
}

int pthread_mutex_unlock(pthread_mutex_t *mutex) {
    if (mutex->__data.__count) return mutex->__data.__count--, 0;
    return mutex->__data.__kind == PTHREAD_MUTEX_ERRORCHECK || mutex->__data.__kind == PTHREAD_MUTEX_RECURSIVE ? EPERM : 0;
}

int pthread_rwlock_init(pthread_rwlock_t *lock, const pthread_rwlockattr_t *attributes) { return pthread_rwlock_unlock(lock); }
int pthread_rwlock_rdlock(pthread_rwlock_t *lock) { return lock->__data.__cur_writer ? EDEADLK : 0; }
int pthread_rwlock_wrlock(pthread_rwlock_t *lock) { return lock->__data.__cur_writer ? EDEADLK : (lock->__data.__cur_writer = PROCESS_ID, 0); }
int pthread_rwlock_unlock(pthread_rwlock_t *lock) { return lock->__data.__cur_writer = 0; }
