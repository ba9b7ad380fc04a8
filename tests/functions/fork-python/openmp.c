int count_team_threads(void) {
    int thread_count = 0;
#pragma omp parallel num_threads(3) reduction(+ : thread_count)
    thread_count++;
    return thread_count;
}
